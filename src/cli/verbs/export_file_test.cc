#include "cli/verbs/export_file.h"

#include <sys/resource.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "core/system/posix_disk.h"
#include "testkit/fakes/test_support.h"

namespace harbor {
namespace {

constexpr std::string_view kFirst =
    R"({"log":3,"position":1,"time_ms":9,"effects":[{"op":"set","key":"k","value_base64":"/w=="}]})"
    "\n";

class Exporting : public testing::Test {
 protected:
  void ExportThrough(Position last) {
    Bytes effects;
    AppendEffect(effects, {.kind = EffectKind::kPutString, .key = "k", .value = "\xff"});
    ExportFile file(path_);
    for (Position position = 1; position <= last; ++position) {
      file.Add(LogId{3}, position, {.time_ms = 9, .effects = effects});
    }
    file.Sync();
    EXPECT_EQ(file.size(), last);
  }

  ScratchFolder folder_;
  const std::filesystem::path path_ = folder_ / "lost.jsonl";
};

TEST_F(Exporting, WritesJsonLinesThatOnlyTheOwnerMayRead) {
  using std::filesystem::perms;
  ExportThrough(1);
  EXPECT_EQ(ReadWholeFile(path_), kFirst);
  EXPECT_EQ(std::filesystem::status(path_).permissions(), perms::owner_read | perms::owner_write);
}

TEST_F(Exporting, DatesARowByTheOutagesBeforeItsDeadlineWasSet) {
  History terms{{{.first = 1, .id = TermId{1}}, {.first = 5, .id = TermId{2}, .date_lead_ms = 70}}};
  terms.terms[1].gaps.Add({.at_ms = 8}, SpellId{1});
  ExportFile file(path_);
  file.NoteTerms(LogId{3}, terms);
  file.NoteFork(LogId{3}, {2, TermId{1}});
  for (const uint32_t gaps : {0, 1}) {
    file.AddRow(LogId{3}, {6, 9},
                {.kind = EffectKind::kPutString, .key = "k", .deadline = {500, gaps}}, true);
  }
  file.Sync();
  const Bytes text = ReadWholeFile(path_);
  EXPECT_NE(text.find(R"("expires_ms":500}],"dating":[0,0])"), Bytes::npos) << text;
  EXPECT_NE(text.find(R"("expires_ms":570}],"dating":[-70,1])"), Bytes::npos) << text;
}

TEST_F(Exporting, DatesADeadlineFromBeforeAnOutageThatOnlyTheDatesHaveTimed) {
  for (const bool is_measured : {false, true}) {
    History terms{{{.first = 1, .id = TermId{1}, .date_lead_ms = 70}}};
    terms.terms[0].gaps.Add({.length_ms = is_measured ? std::optional(70) : std::nullopt}, {});
    std::filesystem::remove(path_);
    ExportFile file(path_);
    file.NoteTerms(LogId{3}, terms);
    file.NoteFork(LogId{3}, {2, TermId{1}});
    // The second has surely passed, and the third was set after the outage.
    for (const Deadline deadline : {Deadline(500, 0), Deadline(5, 0), Deadline(600, 1)}) {
      file.AddRow(LogId{3}, {6, 9},
                  {.kind = EffectKind::kPutString, .key = "k", .deadline = deadline}, true);
    }
    file.Sync();
    const Bytes text = ReadWholeFile(path_);
    const char* dated = is_measured ? R"(500}],"dating":[-70,1])" : R"(500}],"dating":[0,0])";
    for (const char* line : {dated, R"(:71}],"dating":[-70,1])", R"(670}],"dating":[-70,1])"}) {
      EXPECT_NE(text.find(line), Bytes::npos) << line << text;
    }
  }
}

TEST_F(Exporting, AgainAfterACrashAtAnyByteGivesEachEntryOnce) {
  ExportThrough(2);
  const Bytes whole = ReadWholeFile(path_);
  for (size_t size = 0; size <= whole.size(); ++size) {
    std::filesystem::resize_file(path_, size);
    ExportThrough(2);
    ASSERT_EQ(ReadWholeFile(path_), whole) << size;
  }
}

TEST_F(Exporting, AgainWritesTheEarlierLinesAgainInCaseTheirSyncFailed) {
  ExportThrough(1);
  const auto long_ago = std::filesystem::last_write_time(path_) - 1h;
  std::filesystem::last_write_time(path_, long_ago);
  ExportThrough(1);
  EXPECT_TRUE(std::filesystem::last_write_time(path_) > long_ago);
  EXPECT_EQ(ReadWholeFile(path_), kFirst);
}

TEST_F(Exporting, AgainDoubtsARowThatWasCertain) {
  ExportThrough(1);
  const auto export_row = [](ExportFile& file, BytesView key, bool certain) {
    file.AddRow(LogId{3}, {}, {.kind = EffectKind::kDeleteString, .key = key}, certain);
    file.Sync();
  };
  for (const bool certain : {true, false, true}) {
    ExportFile file(path_);
    export_row(file, "left", true);
    export_row(file, "written", certain);
    if (!certain) export_row(file, "later", true);
    EXPECT_TRUE(FailedWith(Attempt([&] { ExportThrough(1); }), Fault::kRefused, "another command"));
  }
  ExportFile wanted(folder_ / "wanted.jsonl");
  export_row(wanted, "left", true);
  export_row(wanted, "written", false);
  export_row(wanted, "later", true);
  EXPECT_EQ(ReadWholeFile(path_), Bytes(kFirst) + ReadWholeFile(folder_ / "wanted.jsonl"));
}

TEST_F(Exporting, FromTwoClustersGivesEachEffectOnceAndNoOutdatedRowAsCertain) {
  const auto set = [](BytesView key, BytesView value) {
    return Effect{.kind = EffectKind::kPutString, .key = key, .value = value};
  };
  // The narrow copy lacks one key of the first entry, and all of the second.
  const auto export_copy = [&](bool narrow) {
    ExportFile file(path_);
    Bytes first;
    Bytes second;
    AppendEffect(first, set("changed", "old"));
    if (!narrow) AppendEffect(first, set("unshipped", "old"));
    AppendEffect(second, set("changed", "new"));
    file.Add(LogId{3}, 1, {9, first});
    if (!narrow) file.Add(LogId{3}, 2, {9, second});
    const Applied end{narrow ? 1u : 2u, 9};
    file.AddRow(LogId{3}, end, set("changed", narrow ? "old" : "new"), true);
    file.AddRow(LogId{3}, end, set("left", "old"), true);
    file.Sync();
    return file.size();
  };
  for (const bool narrow_first : {false, true}) {
    std::filesystem::remove(path_);
    export_copy(narrow_first);
    EXPECT_EQ(export_copy(!narrow_first), 2);
    EXPECT_EQ(export_copy(false), 2);
    std::multiset<std::string> writes;
    std::set<std::string> certain;
    std::istringstream lines(ReadWholeFile(path_));
    for (std::string text; std::getline(lines, text);) {
      const auto line = nlohmann::json::parse(text);
      for (const auto& effect : line["effects"]) {
        const std::string said = effect.value("key", "") + "=" + effect.value("value", "");
        if (!line.contains("row")) writes.insert(said);
        if (line.value("certain", false)) certain.insert(said);
      }
    }
    EXPECT_EQ(writes, (std::multiset<std::string>{"changed=new", "changed=old", "unshipped=old"}));
    EXPECT_EQ(certain, (std::set<std::string>{"changed=new", "left=old"}));
  }
}

// A trimmed log exports nothing for a key that it set and then deleted. A third cluster got only
// the first of those writes.
TEST_F(Exporting, DoubtsARowThatTheRowsOfALaterEndLack) {
  for (const bool is_third : {false, true}) {
    ExportFile file(path_);
    const Effect row{.kind = EffectKind::kPutString, .key = is_third ? "deleted" : "another"};
    file.AddRow(LogId{3}, {is_third ? 1u : 2u, 9}, row, /*certain=*/is_third);
    file.Sync();
  }
  EXPECT_EQ(ReadWholeFile(path_).find(R"("certain":true)"), Bytes::npos);
}

TEST_F(Exporting, FromACopyIsCertainOnlyOfWhatTheWriterExportsToo) {
  const auto set = [](BytesView key) { return Effect{.kind = EffectKind::kPutString, .key = key}; };
  // Yields the keys of the lines that may be applied.
  const auto export_from = [&](bool is_copy) {
    ExportFile file(path_);
    const auto add = [&](Position position, BytesView key) {
      Bytes effects;
      AppendEffect(effects, set(key));
      if (!is_copy) AppendEffect(effects, set("unshipped"));
      file.Add(LogId{3}, position, {9, effects});
    };
    if (is_copy) {
      file.NoteCopy(LogId{3});
      file.AddRow(LogId{3}, {2, 9}, set("undone row"), true);
      add(1, "undone entry");
    }
    file.AddRow(LogId{3}, {2, 9}, set("row"), true);
    add(2, "entry");
    file.Sync();
    std::multiset<std::string> keys;
    std::istringstream lines(ReadWholeFile(path_));
    for (std::string text; std::getline(lines, text);) {
      const auto line = nlohmann::json::parse(text);
      for (const auto& effect : line["effects"]) {
        if (line.value("certain", true)) keys.insert(effect.value("key", ""));
      }
    }
    return fmt::format("{}", fmt::join(keys, ","));
  };
  EXPECT_EQ(export_from(true), "");
  EXPECT_EQ(export_from(true), "");
  EXPECT_EQ(export_from(false), "entry,unshipped");
  std::filesystem::remove(path_);
  EXPECT_EQ(export_from(false), "entry,row,unshipped");
  EXPECT_EQ(export_from(true), "entry,row,unshipped");
}

TEST_F(Exporting, KeepsAWholeLastLineThatLacksItsNewline) {
  WriteWholeFile(path_, kFirst.substr(0, kFirst.size() - 1));
  EXPECT_EQ(ExportFile(path_).size(), 1);
  EXPECT_EQ(ReadWholeFile(path_), kFirst);
}

TEST_F(Exporting, IsRefusedWhileAnotherCommandHasTheFile) {
  {
    const ExportFile other(path_);
    EXPECT_TRUE(FailedWith(Attempt([&] { ExportThrough(1); }), Fault::kRefused, "another command"));
  }
  ExportThrough(1);
}

TEST_F(Exporting, WritesNothingAfterALineThatALackOfRoomHasCutShort) {
  constexpr Position kLast = 5000;
  Bytes effects;
  AppendEffect(effects, {.kind = EffectKind::kPutString, .key = "k", .value = "\xff"});
  rlimit usual{};
  ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &usual), 0);
  const rlimit little{1000, usual.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  {
    ExportFile file(path_);
    EXPECT_EQ(::setrlimit(RLIMIT_FSIZE, &little), 0);
    for (Position position = 1; position <= kLast; ++position) {
      const auto add = [&] { file.Add(LogId{3}, position, {.time_ms = 9, .effects = effects}); };
      if (!Attempt(add).ok()) EXPECT_EQ(::setrlimit(RLIMIT_FSIZE, &usual), 0);
    }
    EXPECT_EQ(::setrlimit(RLIMIT_FSIZE, &usual), 0);
    EXPECT_TRUE(FailedWith(Attempt([&] { file.Sync(); }), Fault::kIo, "cannot write"));
  }
  std::ignore = std::signal(SIGXFSZ, handler);
  ExportThrough(kLast);
}

TEST_F(Exporting, LeavesAnyOtherFileAlone) {
  for (const char* other : {"notes", "notes\n", "{\"log\":1}\n"}) {
    WriteWholeFile(path_, Bytes(kFirst) + other);
    EXPECT_TRUE(FailedWith(Attempt([&] { ExportThrough(1); }), Fault::kInvalid,
                           "lost.jsonl:2 is not an exported entry"));
    EXPECT_EQ(ReadWholeFile(path_), Bytes(kFirst) + other);
  }
}

TEST_F(Exporting, NamesAPathThatCannotBeWritten) {
  EXPECT_TRUE(FailedWith(Attempt([&] { const ExportFile file(folder_ / "."); }), Fault::kInvalid,
                         "not a regular file"));
  EXPECT_TRUE(FailedWith(Attempt([&] { const ExportFile file(path_ / "below"); }), Fault::kInvalid,
                         "No such file or directory"));
}

}  // namespace
}  // namespace harbor
