#include "core/system/posix_disk.h"

#include "testkit/fakes/test_support.h"

namespace harbor {
namespace {

class PosixDiskTest : public testing::Test {
 protected:
  ScratchFolder scratch_;
  PosixDisk disk_{scratch_ / "new/data"};
};

TEST_F(PosixDiskTest, ReadsWhatWasWrittenAndIsShortAtTheEnd) {
  disk_.Open("file", true)->Write(2, "abc");
  const auto file = disk_.Open("file", true);
  file->Sync();
  EXPECT_EQ(file->Read(0, 100), Bytes("\0\0abc", 5));
  EXPECT_EQ(file->Read(3, 1), "b");
  EXPECT_EQ(file->Read(50, 1), "");
}

TEST_F(PosixDiskTest, ACachedReadIsWholeOrRefused) {
  const auto file = disk_.Open("file", true);
  file->Write(0, "abcde");
  Bytes out(3, '-');
  // Some file systems refuse them all.
  if (file->ReadCached(out, 1)) EXPECT_EQ(out, "bcd");
  EXPECT_FALSE(file->ReadCached(out, 3));
  EXPECT_FALSE(file->ReadCached(out, UINT64_MAX - 1));
}

TEST_F(PosixDiskTest, KnowsThatWhatWasJustWrittenIsInMemory) {
  disk_.Open("file", true)->Write(0, Bytes(10'000, 'x'));
  const auto file = disk_.OpenToRead("file");
  EXPECT_TRUE(file->IsInMemory(4000, 6000));
  EXPECT_FALSE(file->IsInMemory(4000, 6001));
  EXPECT_FALSE(file->IsInMemory(UINT64_MAX - 1, 5));
  EXPECT_FALSE(disk_.Open("empty", true)->IsInMemory(0, 1));

  disk_.Open("file", false)->Write(1 * kMiB, "after a hole");
  EXPECT_FALSE(disk_.OpenToRead("file")->IsInMemory(512 * kKiB, 1));
}

TEST_F(PosixDiskTest, ListsRenamesAndRemoves) {
  disk_.MakeFolder("blocks/7");
  disk_.MakeFolder("blocks");
  disk_.Open("blocks/a", true)->Write(0, "abc");
  disk_.Open("blocks/gone", true);
  disk_.Rename("blocks/a", "blocks/b");
  disk_.Remove("blocks/gone");
  disk_.Remove("blocks/gone");
  disk_.SyncFolder("blocks");
  disk_.SyncFolder(".");

  const auto listed = disk_.List("blocks");
  ASSERT_EQ(listed.size(), 2);
  EXPECT_EQ(listed[0].name, "7");
  EXPECT_EQ(listed[1].name, "b");
  EXPECT_EQ(listed[1].size, 3);
  EXPECT_GT(disk_.FreeBytes(), 0);
}

TEST_F(PosixDiskTest, ErrorsNameThePathAndTheCause) {
  EXPECT_TRUE(FailedWith(Attempt([&] { disk_.Open("no", false); }), Fault::kNotFound, "data/no"));
  EXPECT_TRUE(FailedWith(Attempt([&] { disk_.Open("no/file", true); }), Fault::kIo,
                         "data/no/file: No such file"));
  EXPECT_TRUE(FailedWith(Attempt([&] { disk_.List("no"); }), Fault::kIo, "data/no: No such file"));
}

TEST_F(PosixDiskTest, AFullDiskIsNoSpace) {
  std::filesystem::create_symlink("/dev/full", scratch_ / "new/data/full");
  EXPECT_TRUE(FailedWith(Attempt([&] { disk_.Open("full", false)->Write(0, "x"); }),
                         Fault::kNoSpace, "data/full"));
}

TEST_F(PosixDiskTest, TwoNodesCannotShareAFolder) {
  std::optional<PosixDisk> first(scratch_ / "shared");
  const auto open_again = [&] { PosixDisk second(scratch_ / "shared"); };
  EXPECT_TRUE(FailedWith(Attempt(open_again), Fault::kRefused, "shared is in use"));
  first.reset();
  EXPECT_TRUE(Attempt(open_again).ok());
}

}  // namespace
}  // namespace harbor
