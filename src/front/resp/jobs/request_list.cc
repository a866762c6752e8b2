#include "front/resp/jobs/request_list.h"

namespace harbor::resp {
namespace {

bool IsRetriedUnseen(std::string_view error) {
  return error.starts_with("CLUSTERDOWN ") || error.starts_with("READONLY ");
}

}  // namespace

bool RequestList::Request::writes() const {
  // Watches can be checked only in line with writes.
  if (multi) return multi->commands.writes() || !multi->watches.empty();
  return command != nullptr && command->writes();
}

void RequestList::Request::Refuse(std::string_view error, Reply& reply) const {
  // On these errors a library sends a transaction again, but not the WATCH that guarded it.
  const bool watched = multi && !multi->watches.empty();
  if (watched && error.starts_with("MOVED ")) {
    reply.NilArray();
  } else if (watched && IsRetriedUnseen(error)) {
    reply.Error(fmt::format("EXECABORT Transaction discarded because of: {}", error));
  } else {
    reply.Error(behind_watch ? ErrorBehindWatch(error) : error);
  }
}

std::string ErrorBehindWatch(std::string_view error) {
  if (!IsRetriedUnseen(error)) return std::string(error);
  return fmt::format("ERR the watched transaction cannot go on now: {}",
                     error.substr(error.find(' ') + 1));
}

void RequestList::Add(const Command* command, Args args, uint16_t slot, Protocol protocol,
                      bool behind_watch) {
  const uint32_t first_arg = arg_bounds_.size() - 1;
  for (const BytesView arg : args) {
    text_.append(arg);
    arg_bounds_.push_back(text_.size());
  }
  blind_ = blind_ && command != nullptr && command->blind != nullptr && command->blind(args);
  has_script_ |= command != nullptr && command->keys.counted;
  Push({command, nullptr, first_arg, static_cast<uint32_t>(args.size()), slot, protocol,
        behind_watch});
}

void RequestList::Add(std::shared_ptr<const Multi> multi, uint16_t slot, Protocol protocol) {
  multi_bytes_ += sizeof(Multi) + multi->commands.bytes();
  blind_ = false;
  has_script_ |= multi->commands.has_script();
  Push({nullptr, std::move(multi), 0, 0, slot, protocol});
}

void RequestList::Push(Request request) {
  const bool writes = request.writes();
  writes_ |= writes;
  only_writes_ &= writes;
  requests_.push_back(std::move(request));
}

Args RequestList::ArgsOf(const Request& request, std::vector<BytesView>& scratch) const {
  scratch.clear();
  scratch.reserve(request.arg_count);
  for (size_t i = request.first_arg; i < request.first_arg + request.arg_count; ++i) {
    scratch.emplace_back(text_.data() + arg_bounds_[i], arg_bounds_[i + 1] - arg_bounds_[i]);
  }
  return scratch;
}

size_t RequestList::bytes() const {
  return text_.size() + arg_bounds_.size() * sizeof(uint32_t) + requests_.size() * sizeof(Request) +
         multi_bytes_;
}

}  // namespace harbor::resp
