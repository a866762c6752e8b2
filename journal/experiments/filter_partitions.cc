// Writes one table with Harbor's table options and prints how large a read each lookup makes with
// no cache.
#include <bits/stdc++.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/iostats_context.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>
using namespace rocksdb;
int main() {
  for (int fields : {1, 3, 10})
    for (int mode = 0; mode < 2; mode++) {
      Options o;
      BlockBasedTableOptions t;
      t.block_size = 16384;
      t.filter_policy.reset(NewBloomFilterPolicy(16));
      t.optimize_filters_for_memory = true;
      t.cache_index_and_filter_blocks = true;
      t.index_type = t.kTwoLevelIndexSearch;
      t.partition_filters = true;
      t.metadata_block_size = 16384;
      t.block_cache = NewLRUCache(1);
      o.table_factory.reset(NewBlockBasedTableFactory(t));
      if (mode) o.prefix_extractor.reset(NewFixedPrefixTransform(17));
      o.compression = kZSTD;
      o.create_if_missing = true;
      std::string dir = "parts.db";
      DestroyDB(dir, o);
      DB* db;
      DB::Open(o, dir, &db);
      SstFileWriter w({}, o);
      w.Open(dir + "/x.sst");
      char k[40];
      int n = 3000000 / fields;
      auto key = [&](long i, int f) {
        return std::string(k, sprintf(k, "f%016lxf%d", i * 4611686018427 + i * i % 9973, f));
      };
      for (int i = 0; i < n; i++)
        for (int f = 0; f < fields; f++)
          w.Put(key(i, f), "12");
      w.Finish();
      db->IngestExternalFile({dir + "/x.sst"}, {});
      std::vector<long> b;
      for (int i = 0; i < 300; i++) {
        get_iostats_context()->Reset();
        std::string v;
        db->Get({}, key(rand() % n, 0), &v);
        b.push_back(get_iostats_context()->bytes_read);
      }
      sort(b.begin(), b.end());
      printf("fields=%d prefix_extractor=%d bytes a lookup: mean %ld p50 %ld max %ld\n", fields,
             mode, accumulate(b.begin(), b.end(), 0L) / 300, b[150], b.back());
      delete db;
      DestroyDB(dir, o);
    }
}
