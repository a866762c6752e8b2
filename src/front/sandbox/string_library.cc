// Lua's string library, with its unbounded functions replaced.

#include <fmt/format.h>

#include <algorithm>

#include "front/sandbox/libraries.h"
#include "front/sandbox/pattern.h"

namespace harbor::sandbox {
namespace {

using Capture = Pattern::Capture;

// A string being built, which counts as the script's memory.
class Text {
 public:
  explicit Text(lua_State* lua) : held_(lua) {}

  void Append(BytesView more) {
    held_.Add(more.size());
    bytes_ += more;
  }
  BytesView view() const { return bytes_; }

 private:
  Meter::Held held_;
  Bytes bytes_;
};

struct Match {
  lua_State* lua;
  BytesView subject;
  Capture whole;
  const std::vector<Capture>& captures;

  void PushPart(const Capture& part) const {
    if (part.is_position) return lua_pushinteger(lua, part.begin + 1);
    Push(lua, subject.substr(part.begin, part.end - part.begin));
  }

  // With no captures, the whole match stands for the first.
  void PushCapture(size_t index) const {
    if (index > 0 && index >= captures.size()) Raise(lua, "invalid capture index");
    PushPart(captures.empty() ? whole : captures[index]);
  }

  int PushCaptures() const {
    const int count = std::max<int>(captures.size(), 1);
    luaL_checkstack(lua, count, "too many captures");
    for (int index = 0; index < count; ++index) {
      PushCapture(index);
    }
    return count;
  }
};

int Search(lua_State* lua, bool with_place) {
  const BytesView subject = TextAt(lua, 1);
  const BytesView text = TextAt(lua, 2);
  // For `find` alone, a closing bracket makes no pattern.
  const bool plain =
      with_place && (lua_toboolean(lua, 4) || text.find_first_of("^$*+?.([%-") == BytesView::npos);
  Pattern pattern(lua, text, plain ? Pattern::Syntax::kPlain : Pattern::Syntax::kUsual);
  const int64_t size = subject.size();
  const int64_t start = luaL_optinteger(lua, 3, 1);
  const auto found =
      pattern.Find(subject, std::clamp<int64_t>(start < 0 ? size + start : start - 1, 0, size));
  if (!found) {
    lua_pushnil(lua);
    return 1;
  }
  const Match match{lua, subject, *found, pattern.captures()};
  if (!with_place) return match.PushCaptures();
  lua_pushinteger(lua, found->begin + 1);
  lua_pushinteger(lua, found->end);
  return 2 + (match.captures.empty() ? 0 : match.PushCaptures());
}

int Find(lua_State* lua) { return Search(lua, /*with_place=*/true); }
int FirstMatch(lua_State* lua) { return Search(lua, /*with_place=*/false); }

size_t After(const Capture& match) { return std::max(match.end, match.begin + 1); }

// Its upvalues are the subject, the pattern and where to go on.
int NextMatch(lua_State* lua) {
  const BytesView subject = TextAt(lua, lua_upvalueindex(1));
  Pattern pattern(lua, TextAt(lua, lua_upvalueindex(2)), Pattern::Syntax::kNoAnchor);
  const auto found = pattern.Find(subject, lua_tointeger(lua, lua_upvalueindex(3)));
  if (!found) return 0;
  lua_pushinteger(lua, After(*found));
  lua_replace(lua, lua_upvalueindex(3));
  return Match{lua, subject, *found, pattern.captures()}.PushCaptures();
}

int EachMatch(lua_State* lua) {
  TextAt(lua, 1);
  TextAt(lua, 2);
  lua_settop(lua, 2);
  lua_pushinteger(lua, 0);
  lua_pushcclosure(lua, NextMatch, 3);
  return 1;
}

void AppendTop(lua_State* lua, Text& out) {
  out.Append(TextAt(lua, -1));
  lua_pop(lua, 1);
}

void AppendTemplate(const Match& match, BytesView text, Text& out) {
  for (size_t escape = 0; (escape = text.find('%')) != BytesView::npos;) {
    out.Append(text.substr(0, escape));
    const char next = escape + 1 < text.size() ? text[escape + 1] : '\0';
    text.remove_prefix(std::min(escape + 2, text.size()));
    if (next < '0' || next > '9') {
      out.Append({&next, 1});
    } else {
      next == '0' ? match.PushPart(match.whole) : match.PushCapture(next - '1');
      AppendTop(match.lua, out);
    }
  }
  out.Append(text);
}

void AppendReplacement(const Match& match, int replacement, Text& out) {
  lua_State* lua = match.lua;
  if (lua_isstring(lua, replacement)) return AppendTemplate(match, TextAt(lua, replacement), out);
  if (lua_isfunction(lua, replacement)) {
    lua_pushvalue(lua, replacement);
    lua_call(lua, match.PushCaptures(), 1);
  } else {
    match.PushCapture(0);
    lua_gettable(lua, replacement);
  }
  if (!lua_toboolean(lua, -1)) {
    lua_pop(lua, 1);
    match.PushPart(match.whole);
  } else if (!lua_isstring(lua, -1)) {
    Raise(lua, fmt::format("invalid replacement value (a {})", luaL_typename(lua, -1)));
  }
  AppendTop(lua, out);
}

int Substitute(lua_State* lua) {
  const BytesView subject = TextAt(lua, 1);
  const BytesView text = TextAt(lua, 2);
  luaL_argcheck(lua, lua_isstring(lua, 3) || lua_isfunction(lua, 3) || lua_istable(lua, 3), 3,
                "string/function/table expected");
  const int64_t most = luaL_optinteger(lua, 4, subject.size() + 1);
  Pattern pattern(lua, text, Pattern::Syntax::kUsual);
  Text out(lua);
  int64_t count = 0;
  size_t copied = 0;
  for (size_t from = 0; count < most && (count == 0 || !pattern.anchored()); ++count) {
    const auto found = pattern.Find(subject, from);
    if (!found) break;
    out.Append(subject.substr(copied, found->begin - copied));
    AppendReplacement({lua, subject, *found, pattern.captures()}, 3, out);
    copied = found->end;
    from = After(*found);
  }
  out.Append(subject.substr(copied));
  Push(lua, out.view());
  lua_pushinteger(lua, count);
  return 2;
}

int Repeat(lua_State* lua) {
  const BytesView piece = TextAt(lua, 1);
  const size_t size = piece.size() * std::max(luaL_checkint(lua, 2), 0);
  Meter::Held held(lua);
  held.Add(size);
  Bytes text;
  text.reserve(size);
  for (text = piece.substr(0, size); text.size() < size;) {
    text.append(text, 0, size - text.size());
  }
  Push(lua, text);
  return 1;
}

}  // namespace

void OpenString(lua_State* lua) {
  lua_pushcfunction(lua, luaopen_string);
  lua_call(lua, 0, 1);
  constexpr luaL_Reg kReplaced[] = {{"find", Find},
                                    {"match", FirstMatch},
                                    {"gmatch", EachMatch},
                                    {"gfind", EachMatch},
                                    {"gsub", Substitute},
                                    {"rep", Repeat},
                                    {}};
  luaL_register(lua, nullptr, kReplaced);
  lua_pushnil(lua);
  lua_setfield(lua, -2, "dump");

  // The metatable of strings leads to the library itself.
  Push(lua, "");
  lua_getmetatable(lua, -1);
  lua_pushboolean(lua, false);
  lua_setfield(lua, -2, "__metatable");
  lua_pop(lua, 2);
}

}  // namespace harbor::sandbox
