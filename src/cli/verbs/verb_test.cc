#include "cli/verbs/verb.h"

#include <gtest/gtest.h>

#include "cli/verbs/admin.h"

namespace harbor {
namespace {

// As a node does whose engines are still closing.
class LeavesWork final : public Verb {
 public:
  LeavesWork(bool fails, std::shared_ptr<bool> ended) : fails_(fails), ended_(std::move(ended)) {}

  void Declare(CLI::App& /*app*/) override {}
  int Run() override {
    MainLoop().Offload([] {}, [ended = ended_] { *ended = true; }, {});
    if (fails_) Fail(Fault::kRefused, "it is dismissed");
    return kExitSuccess;
  }

 private:
  bool fails_;
  std::shared_ptr<bool> ended_;
};

TEST(RunVerb, LeavesNoWorkForWhenStaticDataIsGone) {
  for (const bool fails : {false, true}) {
    const auto ended = std::make_shared<bool>(false);
    EXPECT_EQ(RunVerb({{"test"}, std::make_unique<LeavesWork>(fails, ended)}),
              fails ? kExitFailure : kExitSuccess);
    EXPECT_TRUE(*ended);
  }
}

}  // namespace
}  // namespace harbor
