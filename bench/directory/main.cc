// Measures what a log's metadata costs at sizes whose data cannot be stored on one machine.
// journal/results-capacity.md has the method and the results.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "bench/directory/costs.h"
#include "storage/stream/table_extent.h"

int main(int argc, char** argv) {
  using namespace harbor;
  double terabytes = 2.75;
  size_t table_mib = 448;
  size_t extent_mib = kMaxTableExtentBytes / kMiB;
  bench::Shape shape{.code = {10, 4}, .nodes = 200, .log_extents = 18'000};
  bool replicated = false;
  bool compactions = false;
  size_t copies = 3'800'000;
  size_t log_copies = 0;
  std::filesystem::path folder;

  CLI::App app("Measures a large log's directory, or a large block store's start");
  app.option_defaults()->always_capture_default();
  app.add_option("--terabytes", terabytes, "Of tables in the log")->check(CLI::Range(0.01, 100.0));
  app.add_option("--table-mib", table_mib)->check(CLI::Range(1, 65536));
  app.add_option("--extent-mib", extent_mib, "Of tables")->check(CLI::Range(1, 65536));
  app.add_option("--log-extents", shape.log_extents, "Of backlog, 4 MiB each");
  app.add_flag("--3x", replicated, "400 nodes with three copies, instead of 200 with rs(10,4)");
  app.add_flag("--compactions", compactions, "Measure their size, in a scale model");
  auto* store = app.add_option("--store", folder, "Measure a block store, in this new folder")
                    ->check(CLI::NonexistentPath);
  app.add_option("--copies", copies, "Of tables, in the block store")->needs(store);
  app.add_option("--log-copies", log_copies, "Of logs, in the block store")->needs(store);
  CLI11_PARSE(app, argc, argv);

  spdlog::set_level(spdlog::level::warn);
  if (!folder.empty()) {
    bench::MeasureStoreStart(folder, copies, log_copies);
    return 0;
  }
  if (compactions) {
    bench::MeasureCompactions(terabytes);
    return 0;
  }
  if (replicated) {
    shape.code = {1, 2};
    shape.nodes = 400;
  }
  shape.table_bytes = table_mib * kMiB;
  shape.extent_bytes = extent_mib * kMiB;
  shape.tables = 1 + static_cast<uint64_t>(terabytes * 1e12) / shape.table_bytes;
  shape.manifest_bytes = bench::MeasureEngineStart(shape.tables);
  bench::MeasureDirectory(shape);
}
