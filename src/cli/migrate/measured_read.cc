#include "cli/migrate/measured_read.h"

namespace harbor::migrate {
namespace {

// Newer servers count a script's garbage against maxmemory.
constexpr const char* kScript = R"(
local function measure(reply)
  if type(reply) ~= 'table' then return #reply end
  local bytes = 0
  for _, item in ipairs(reply) do bytes = bytes + measure(item) end
  return bytes
end
local reply = redis.pcall(unpack(ARGV, 2))
local bytes = measure(reply)
if bytes <= tonumber(ARGV[1]) then return reply end
reply = nil
collectgarbage()
return bytes)";

}  // namespace

load::Command Measured(const load::Command& read, size_t most_bytes) {
  load::Command call = {"EVAL_RO", kScript, "1", read.at(1), std::to_string(most_bytes)};
  call.insert(call.end(), read.begin(), read.end());
  return call;
}

}  // namespace harbor::migrate
