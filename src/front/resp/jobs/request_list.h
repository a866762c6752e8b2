#pragma once

#include "front/resp/jobs/command.h"

namespace harbor::resp {

struct Multi;

// Requests for one log, copied into one buffer. Immutable once a job has it, since a job whose log
// closes may still be running when its requests are tried again.
class RequestList {
 public:
  // With neither `command` nor `multi`, its one argument is its reply.
  struct Request {
    const Command* command;
    std::shared_ptr<const Multi> multi;
    uint32_t first_arg;
    uint32_t arg_count;
    uint16_t slot;
    Protocol protocol;
    bool behind_watch = false;  // It came between a WATCH and its MULTI.

    bool writes() const;
    // Answers that it did nothing.
    void Refuse(std::string_view error, Reply& reply) const;
  };

  void Add(const Command* command, Args args, uint16_t slot, Protocol protocol,
           bool behind_watch = false);
  void Add(std::shared_ptr<const Multi> multi, uint16_t slot, Protocol protocol);

  const std::vector<Request>& requests() const { return requests_; }
  // Uses `scratch` for the result.
  Args ArgsOf(const Request& request, std::vector<BytesView>& scratch) const;
  size_t bytes() const;

  bool writes() const { return writes_; }
  bool only_writes() const { return only_writes_; }
  bool blind() const { return blind_; }
  bool has_script() const { return has_script_; }

 private:
  void Push(Request request);

  Bytes text_;
  std::vector<uint32_t> arg_bounds_ = {0};
  std::vector<Request> requests_;
  size_t multi_bytes_ = 0;
  bool writes_ = false;
  bool only_writes_ = true;
  bool blind_ = true;
  bool has_script_ = false;
};

// An error as a connection that watches keys must get it. On some, a library would go on with
// a new connection, where nothing is watched.
std::string ErrorBehindWatch(std::string_view error);

// What EXEC runs.
struct Multi {
  RequestList commands;
  std::vector<std::shared_ptr<KeyWatch>> watches;
  uint64_t sender = 0;  // See Client::Sender.
  uint16_t slot = 0;
  uint64_t client = 0;
  std::vector<std::shared_ptr<KeyWatch>> adopted;  // See StrayWatches.
};

}  // namespace harbor::resp
