#pragma once

#include <memory>

#include "cli/load/record.h"
#include "cli/load/reply.h"

namespace harbor::load {

// The requests of a lane, and their right answers.
class Script {
 public:
  virtual ~Script() = default;

  // How many requests there are, and how many commands make up one.
  virtual uint64_t requests() const { return UINT64_MAX; }
  virtual size_t Commands(uint64_t /*sequence*/) const { return 1; }
  virtual void Append(uint64_t sequence, Bytes& out) = 0;
  // Judges the reply, which is no error, to a request's last command. Called in order.
  virtual bool IsRight(uint64_t sequence, const Reply& reply) = 0;
};

// `lane` is the lane's record so far, and must outlive the script.
std::unique_ptr<Script> WriteScript(const Plan& plan, const LaneRecord& lane);
// Reads the keys of writes picked at random from those that an earlier run promised.
std::unique_ptr<Script> ReadScript(const Record& earlier, const LaneRecord& written);
// Reads the keys of writes picked at random from those that another lane has made so far. Both
// records must outlive the script.
std::unique_ptr<Script> LiveReadScript(const Plan& plan, const LaneRecord& reading,
                                       const LaneRecord& writing);

}  // namespace harbor::load
