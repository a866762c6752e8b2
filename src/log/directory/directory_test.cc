#include <gtest/gtest.h>

#include <random>

#include "testkit/fakes/log_rig.h"

namespace harbor {
namespace {

// Checkpoints as whole copies of the files, and liveness by looking at everything.
struct Model {
  using Files = std::map<std::string, std::pair<Bytes, std::vector<CopyId>>>;

  static Files Of(const StoredFiles& stored) {
    Files files;
    for (const auto& [name, file] : stored) {
      files[name] = {file.small, file.extents};
    }
    return files;
  }

  void Apply(const Edit& edit) {
    if (const auto& write = edit.write_file) {
      if (!write->append) files.erase(write->name);
      files[write->name].first += write->small;
      for (const Extent& extent : write->extents) {
        files[write->name].second.push_back(extent.id);
      }
    }
    if (const auto& move = edit.move_file) {
      const auto moved = files.extract(move->from);
      if (moved && move->to) files[*move->to] = moved.mapped();
    }
    if (edit.checkpoint) {
      if (checkpoints.size() == DirectoryState::kMaxCheckpoints) checkpoints.pop_back();
      checkpoints.emplace_back(edit.checkpoint->high.position, files);
    }
    for (uint32_t i = 0; edit.trim && i < edit.trim->checkpoints; ++i) {
      checkpoints.pop_front();
    }
  }

  std::set<CopyId> Needed() const {
    std::set<CopyId> needed;
    const auto add = [&needed](const Files& some) {
      for (const auto& [name, file] : some) {
        needed.insert(file.second.begin(), file.second.end());
      }
    };
    add(files);
    for (const auto& [high, kept] : checkpoints) {
      add(kept);
    }
    return needed;
  }

  Files files;
  std::deque<std::pair<Position, Files>> checkpoints{1};
};

Edit RandomEdit(std::mt19937& random, uint64_t step, size_t checkpoints) {
  const auto table = [&] { return fmt::format("{}.sst", random() % 6); };
  const auto extent = [](uint64_t serial) {
    const CopyId id{.serial = serial, .kind = StreamKind::kTable};
    return Extent{id, {1, 0}, {{NodeId{1}, id}}};
  };
  switch (random() % 8) {
    case 0:
      return {.checkpoint = Checkpoint{.high = {step}}};
    case 1:
      return {.trim = Edit::Trim{.checkpoints = static_cast<uint32_t>(random() % checkpoints)}};
    case 2:
      return {.write_file = Edit::WriteFile{"small", std::to_string(step), random() % 4 > 0}};
    case 3:
      return {.move_file = Edit::MoveFile{table(), table()}};
    case 4:
    case 5:
      return {.move_file = Edit::MoveFile{table()}};
    default:
      return {.write_file = Edit::WriteFile{.name = table(),
                                            .extents = {extent(2 * step), extent(2 * step + 1)}}};
  }
}

DirectoryState Reloaded(const DirectoryState& state) {
  const Bytes snapshot = PackSnapshot(state);
  std::vector<Stripe> stripes;
  for (BytesView rest = snapshot; !rest.empty();) {
    stripes.push_back(
        {stripes.size(), stripes.size() + 1, TakeDirectoryStripe({}, rest, 50).bytes()});
  }
  return ReplayDirectory({}, stripes).state;
}

TEST(DirectoryState, KeepsWhatWholeCopiesOfTheFilesWouldAndReleasesTheRest) {
  std::mt19937 random(1);
  DirectoryState state;
  Model model;
  for (uint64_t step = 1; step <= 20'000; ++step) {
    const Edit edit = RandomEdit(random, step, state.checkpoints.size());
    std::set<CopyId> held = model.Needed();
    model.Apply(edit);
    held.merge(model.Needed());
    for (const Holder& released : state.Apply(edit)) {
      ASSERT_EQ(held.erase(released.copy), 1) << step;
    }
    ASSERT_EQ(held, model.Needed()) << step;

    if (random() % 10 == 0) state = Reloaded(state);
    if (random() % 20 == 0) {
      model.checkpoints.resize(1 + random() % model.checkpoints.size());
      model.files = model.checkpoints.back().second;
      state.RestoreCheckpoint(model.checkpoints.back().first);
    }
    ASSERT_EQ(Model::Of(state.files), model.files) << step;
    ASSERT_EQ(state.extents.size(), model.Needed().size()) << step;
  }
}

TEST(DirectoryState, RemembersNothingOfFilesThatCameAndWentSinceACheckpoint) {
  DirectoryState state;
  state.Apply({.write_file = Edit::WriteFile{"brief", "x"}});
  state.Apply({.move_file = Edit::MoveFile{"brief"}});
  EXPECT_TRUE(state.checkpoints.back().differences.empty());
}

TEST(DirectoryReplay, IgnoresARecordThatIsNotWhole) {
  const Bytes snapshot = PackSnapshot({});
  const Bytes edits = Pack(std::vector<Edit>{{.write_file = Edit::WriteFile{"a", "x"}}});
  BytesView rest = snapshot;
  DirectoryReplay replay;
  replay.Add({}, {0, 1, TakeDirectoryStripe({}, rest, kMiB).bytes()});
  rest = edits;
  replay.Add({}, {1, 2, TakeDirectoryStripe({}, rest, edits.size() - 1).bytes()});
  EXPECT_TRUE(replay.directory().state.files.empty());
  replay.Add({}, {2, 3, TakeDirectoryStripe({}, rest, kMiB).bytes()});
  EXPECT_TRUE(replay.directory().state.files.contains("a"));
  EXPECT_EQ(replay.directory().self.length, 1);
}

TEST(Directory, TakesAnEditAndASnapshotLargerThanAnyMessage) {
  LogRig rig({2, 1}, 3);
  const Bytes manifest(kMaxMessageBytes + 1, 'm');
  auto context = rig.Win();
  TakenOver taken = rig.world.Run(TakeOver(*context));
  rig.world.Run(taken.directory->Commit({.write_file = Edit::WriteFile{"m", manifest}}).Get());
  for (int heir = 0; heir < 2; ++heir) {
    taken.writer.reset();
    taken.directory.reset();
    context = rig.Win();
    taken = rig.world.Run(TakeOver(*context));
    EXPECT_TRUE(taken.directory->state().files.at("m").small == manifest);
  }
}

}  // namespace
}  // namespace harbor
