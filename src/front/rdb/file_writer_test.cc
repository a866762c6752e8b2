#include "front/rdb/file_writer.h"

#include <gtest/gtest.h>

#include <fstream>

#include "testkit/fakes/test_support.h"

namespace harbor::rdb {
namespace {

TEST(FileWriter, KeepsBothFilesIfItsNameIsTakenMeanwhile) {
  const ScratchFolder folder;
  std::optional<FileWriter> writer(std::in_place, folder / "dump.rdb", ListpackForm{});
  std::ofstream(folder / "dump.rdb") << "other";
  const Result<> finished = Attempt([&] { writer->Finish(); });
  const uint64_t size = writer->size();
  writer.reset();

  EXPECT_EQ(std::filesystem::file_size(folder / "dump.rdb"), 5);
  constexpr std::string_view kWhere = "the whole export is in ";
  ASSERT_TRUE(FailedWith(finished, Fault::kIo, kWhere));
  const std::string error = finished.error().what();
  EXPECT_EQ(std::filesystem::file_size(error.substr(error.find(kWhere) + kWhere.size())), size);
}

}  // namespace
}  // namespace harbor::rdb
