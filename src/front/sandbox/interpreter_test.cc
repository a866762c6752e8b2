#include "front/sandbox/interpreter.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "core/base/error.h"
#include "front/sandbox/libraries.h"

namespace harbor::sandbox {
namespace {

using testing::HasSubstr;

// Lua's own string functions, to compare with.
int OpenOriginals(lua_State* lua) {
  lua_State* other = luaL_newstate();
  luaL_openlibs(other);
  lua_getglobal(other, "string");
  lua_newtable(lua);
  for (const char* name : {"find", "match", "gmatch", "gsub", "rep"}) {
    lua_getfield(other, 1, name);
    lua_pushcfunction(lua, lua_tocfunction(other, -1));
    lua_setfield(lua, -2, name);
  }
  lua_close(other);
  Publish(lua, "original");
  return 0;
}

class Sandbox : public testing::Test {
 protected:
  // What the source returns, or its error, or what stopped it.
  Bytes Run(BytesView source, Duration time = 1min) {
    Duration spent{};
    Meter::Limits limits{time, spent, [](size_t bytes) {
                           if (bytes > 16 * kMiB) Fail(Fault::kInvalid, "out of room");
                         }};
    Bytes result;
    const auto work = [&](lua_State* lua) {
      if (interpreter_.PushCompiled(source)) lua_call(lua, 0, 1);
      result = lua_isstring(lua, -1) ? TextAt(lua, -1) : luaL_typename(lua, -1);
    };
    try {
      return interpreter_.Run(limits, work).value_or(result);
    } catch (const Error& error) {
      return error.what();
    }
  }

 private:
  Interpreter interpreter_{OpenOriginals};
};

TEST_F(Sandbox, HasNoWayToFilesTheSystemOrBytecode) {
  for (const Bytes name : {"io", "os", "debug", "package", "require", "dofile", "loadfile", "load",
                           "loadstring", "print", "getfenv", "setfenv", "newproxy", "coroutine"}) {
    EXPECT_THAT(Run("return " + name), HasSubstr("nonexistent global variable '" + name));
  }
  EXPECT_EQ(Run("return string.dump or ('').dump"), "nil");
  EXPECT_EQ(Run("\033Lua"), "bytecode is not allowed");
}

TEST_F(Sandbox, ARunLeavesNothingForTheNext) {
  for (const char* source :
       {"left = 1", "_G.left = 1", "rawset(_G, 'left', 1)", "tostring = nil", "string.left = 1",
        "rawset(string, 'left', 1)", "table.insert(math, 1)", "setmetatable(_G, {})",
        "getmetatable('').__index.left = 1", "getmetatable(table).__index.left = 1",
        "cjson.encode_number_precision(2)"}) {
    EXPECT_THAT(Run(source), HasSubstr("user_script:1:")) << source;
  }
  EXPECT_EQ(Run("return tostring(string.left) .. cjson.encode({1.125})"), "nil[1.125]");
}

TEST_F(Sandbox, NothingOutlastsTheTimeLimit) {
  for (const char* source : {
           "while true do end",
           "while true do pcall(function() while true do end end) end",
           "local function spin() while true do end end while true do xpcall(spin, spin) end",
           "pcall(function() while true do end end) return 'went on'",
           "local function again() return again() end return again()",
           "return ('a'):rep(100):find(('a*'):rep(30) .. 'b')",
           "return pcall(string.gsub, ('a'):rep(1e6), '.-b', '')",
           "for _ in ('('):rep(1e6):gmatch('%b()') do end",
           "local t, s = {}, ('a'):rep(4e6) for i = 1, 1e5 do t[i] = s end table.sort(t)",
           "local s = ('a'):rep(1e6) while true do s:find(('a'):rep(5e5) .. 'b', 1, true) end",
           "while true do cjson.decode(cjson.encode({1, {a = 'b'}})) end",
       }) {
    EXPECT_THAT(Run(source, 20ms), HasSubstr("limit of 20 ms")) << source;
  }
  EXPECT_EQ(Run("return 'fine'"), "fine");
}

TEST_F(Sandbox, SlowInstructionsCountInFull) {
  const std::clock_t began = std::clock();
  EXPECT_THAT(Run("local a = ('\\0'):rep(4e6) while true do local x = a < a end", 100ms),
              HasSubstr("limit of 100 ms"));
  EXPECT_LT(std::clock() - began, 2 * CLOCKS_PER_SEC);
}

TEST_F(Sandbox, NothingOutgrowsTheMemoryLimit) {
  for (const char* source : {
           "local t = {} while true do t[#t + 1] = {} end",
           "local s = 'a' while true do pcall(function() s = s .. s end) end",
           "return pcall(string.rep, 'abc', 2^31 - 1)",
           "return ('a'):rep(1e5):gsub('.', ('b'):rep(1e5))",
           "return ('a'):find(('.'):rep(1e6))",
           "local t = {} for i = 1, 60 do t = {t, t} end return cjson.encode(t)",
           "return cjson.decode('[' .. ('[],'):rep(1e6) .. '1]')",
       }) {
    EXPECT_EQ(Run(source), "out of room") << source;
  }
  EXPECT_EQ(Run("for i = 1, 100 do local s = ('a'):rep(1e6) .. i end return 'fine'"), "fine");
}

TEST_F(Sandbox, ExtremeArgumentsEndAtOnce) {
  EXPECT_EQ(Run("return #(''):rep(2^31 - 1)"), "0");
  EXPECT_EQ(Run("return #('a'):rep(1e5):match(('a?'):rep(1e5))"), "100000");
  EXPECT_THAT(Run("return unpack({}, 0, 2^31 - 1)"), HasSubstr("too many results"));
  EXPECT_THAT(Run("table.insert({}, -2^31, 1)"), HasSubstr("out of bounds"));
  EXPECT_THAT(Run("local t = {} t[1] = t return cjson.encode(t)"), HasSubstr("nesting"));
  EXPECT_THAT(Run("local function f() return 1 + f() end f()"), HasSubstr("stack overflow"));
  EXPECT_THAT(Run("return " + Bytes(1000, '(')), HasSubstr("too many syntax levels"));
}

TEST_F(Sandbox, StringFunctionsAgreeWithLuasOwn) {
  constexpr BytesView kCompare = R"(
    local function pick(list) return list[math.random(#list)] end
    local function join(list, most)
      local text = ''
      for _ = 1, math.random(0, most) do text = text .. pick(list) end
      return text
    end
    local function all(library, subject, pattern)
      local found = {}
      for a, b in library.gmatch(subject, pattern) do found[#found + 1] = {a, b} end
      return found
    end
    local parts = {'a', 'b', '1', '.', '%a', '%D', '%s', '%.', '[ab]', '[^a]', '[a-c1]', '[]%d-]',
                   '*', '*', '+', '-', '?', '(a*)', '(.-)', '((.)b?)', '()', '^', '$', '%b()',
                   '%baa', '%f[%w]', '%f[^a]', '(.)%1', '%(', ']'}
    local with = {'', '<%0>', '%1%%', 'x%', {a = 'A', b = false}, function(a, b) return b end}
    math.randomseed(1)
    local matched = 0
    for _ = 1, 20000 do
      local subject = join({'a', 'a', 'b', '1', ' ', '(', ')', '.', ']', '-', '^'}, 8)
      local pattern, from, replacement = join(parts, 4), math.random(-10, 10), pick(with)
      local function results(library)
        return cjson.encode({
            {library.find(subject, pattern)}, {library.find(subject, pattern, from, from % 2 == 0)},
            {library.match(subject, pattern, from)}, {library.gsub(subject, pattern, replacement)},
            {library.gsub(subject, pattern, 'x', from)}, all(library, subject, pattern),
            library.rep(subject, from)})
      end
      local ok, ours = pcall(results, string)
      -- Lua finds a bad back reference only if it gets that far.
      if not ok and not ours:find('invalid capture index') or ok and ours ~= results(original) then
        return subject .. ' | ' .. pattern .. ' | ' .. ours .. ' | ' .. results(original)
      end
      if ok and subject:find(pattern) then matched = matched + 1 end
    end
    return matched > 4000 and 'same' or matched)";
  EXPECT_EQ(Run(kCompare), "same");
  for (const Bytes pattern : {"%", "[a", "[^", "[%", "(a", "a)", "%b(", "%fa", "%1", "(a%1)"}) {
    EXPECT_THAT(Run("return ('a'):match('" + pattern + "')"), HasSubstr("user_script:1:"));
  }
}

// The numbers are those of Redis 7.0.15.
TEST_F(Sandbox, ASeedGivesTheNumbersOfRedis) {
  EXPECT_EQ(Run("local drawn = {} for seed = 1, 5 do math.randomseed(seed) "
                "drawn[seed] = math.random(100) end return table.concat(drawn, ' ')"),
            "5 92 79 66 53");
}

TEST_F(Sandbox, JsonThatFitsIsDecoded) {
  EXPECT_EQ(Run(R"(return #cjson.decode('"\\"' .. ('[,:'):rep(3e5) .. '"'))"), "900001");
  EXPECT_EQ(Run("return #cjson.decode('[' .. ('1,'):rep(3e5) .. '1]')"), "300001");
}

}  // namespace
}  // namespace harbor::sandbox
