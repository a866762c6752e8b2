#include <rocksdb/sst_file_reader.h>
#include <rocksdb/sst_file_writer.h>

#include "log/rocks/tuning.h"
#include "testkit/fakes/test_support.h"

namespace harbor {
namespace {

// The top of a table's index stays in memory, and with long keys is as large as the rest of it.
TEST(LongKeys, TakeASmallPartOfTheirSizeInTheIndex) {
  constexpr size_t kKeys = 2000;
  constexpr size_t kKeyBytes = 8 * kKiB;
  const ScratchFolder folder;
  const std::string path = folder / "table.sst";
  const rocksdb::Options options = TunedOptions(8 * kMiB, 8 * kMiB, 1);
  rocksdb::SstFileWriter writer({}, options);
  ASSERT_TRUE(writer.Open(path).ok());
  for (size_t i = 0; i < kKeys; ++i) {
    ASSERT_TRUE(writer.Put(fmt::format("s{:08}", i) + Bytes(kKeyBytes, 'k'), Bytes(1, '\0')).ok());
  }
  ASSERT_TRUE(writer.Finish().ok());
  rocksdb::SstFileReader reader({});
  ASSERT_TRUE(reader.Open(path).ok());
  EXPECT_LT(reader.GetTableProperties()->top_level_index_size, kKeys * kKeyBytes / 20);
}

}  // namespace
}  // namespace harbor
