#include "cluster/members/records/user_rules.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "cluster/members/records/levels.h"

namespace harbor {
namespace {

using Change = UserRecord::Change;
using Field = UserRecord::Field;

struct FieldRule {
  std::string_view word;
  Bytes (*get)(const UserAccount&);
  void (*set)(UserAccount&, const Bytes&);
  uint8_t (*caution)(const UserAccount&);  // Among rivals the highest wins.
};

uint8_t AllAlike(const UserAccount& /*account*/) { return 0; }
uint8_t ByteOf(const Bytes& value) { return value.empty() ? 0 : static_cast<uint8_t>(value[0]); }
uint8_t ConfirmingOf(const UserAccount& of) { return !of.confirms ? 0 : of.may_be_alone ? 1 : 2; }

// In their stored order, so add rows at the end. The first says whether the user exists.
constexpr size_t kExistence = 0;
constexpr BytesView kRemoved = "-";
constexpr auto kFields = std::to_array<FieldRule>({
    {"removal", [](const UserAccount&) { return Bytes("+"); }, [](UserAccount&, const Bytes&) {},
     AllAlike},
    {"password", [](const UserAccount& of) { return of.password_hash; },
     [](UserAccount& of, const Bytes& value) { of.password_hash = value; }, AllAlike},
    {"access", [](const UserAccount& of) { return Bytes(1, static_cast<char>(of.access)); },
     [](UserAccount& of, const Bytes& value) { of.access = ByteOf(value); },
     [](const UserAccount& of) { return static_cast<uint8_t>(UINT8_MAX - of.access); }},
    {"confirming",
     [](const UserAccount& of) { return Bytes(1, static_cast<char>(ConfirmingOf(of))); },
     [](UserAccount& of, const Bytes& value) {
       of.confirms = ByteOf(value) > 0;
       of.may_be_alone = ByteOf(value) == 1;
     },
     ConfirmingOf},
    {"following", [](const UserAccount& of) { return Bytes(1, static_cast<char>(of.follows)); },
     [](UserAccount& of, const Bytes& value) { of.follows = ByteOf(value) > 0; }, AllAlike},
});

// The first record of a file's user takes the fields that were not changed from that file. Those
// give way to any change.
constexpr uint64_t kIsChosen = uint64_t{1} << 63;
// An operator has been told that it lost. That ends the warning, and leaves its rank as it was.
constexpr uint64_t kIsSeen = uint64_t{1} << 62;
constexpr int kCautionShift = 48;

// Among equally cautious rivals, that of the later era wins, and then the primary's.
uint64_t RankOf(const Settings& own, bool is_chosen, uint8_t caution) {
  const uint64_t era = std::max(own.era, own.followed.era);
  return (is_chosen ? kIsChosen : 0) | uint64_t{caution} << kCautionShift | era << 1 |
         static_cast<uint64_t>(own.TakesWrites());
}

bool IsChosen(const Change& change) { return (change.rank & kIsChosen) != 0; }

bool IsSeen(const Change& change) { return (change.rank & kIsSeen) != 0; }

bool Beats(const Change& one, const Change& other) {
  const auto order = [](const Change& of) { return std::pair(of.rank & ~kIsSeen, *of.value); };
  return order(one) > order(other);
}

bool HasLostTo(const Change& change, const Change& winner) {
  return change.value && change.value != winner.value && IsChosen(change) == IsChosen(winner);
}

// Null if no change stands.
const Change* WinnerOf(const UserRecord& record, size_t field) {
  if (field >= record.fields.size()) return nullptr;
  const Change* best = nullptr;
  for (const auto& [site, change] : record.fields[field]) {
    if (!change.value) continue;
    if (best == nullptr || Beats(change, *best)) best = &change;
  }
  return best;
}

std::optional<Bytes> InForce(const UserRecord& record, size_t field) {
  const Change* winner = WinnerOf(record, field);
  return winner != nullptr ? winner->value : std::nullopt;
}

void ReplaceAll(Field& field) {
  for (auto& [site, change] : field) {
    change.value.reset();
  }
}

// They keep their values, since another site may have replaced the winner without knowing of them.
void MarkLosersAsSeen(Field& field, const Change& winner) {
  for (auto& [site, change] : field) {
    if (HasLostTo(change, winner)) change.rank |= kIsSeen;
  }
}

// `recover` may drop a change that another site has heard, so its count is not used again.
void Write(const Settings& own, Field& field, uint64_t rank, Bytes value) {
  ReplaceAll(field);
  Change& change = field[own.id];
  change = {std::max(change.count + 1, uint64_t{own.generation} << 32), rank, std::move(value)};
}

bool HoldsOnlyRemovals(const UserRecord& record) {
  for (size_t i = 0; i < record.fields.size(); ++i) {
    for (const auto& [site, change] : record.fields[i]) {
      if (change.value && (i != kExistence || change.value != kRemoved)) return false;
    }
  }
  return InForce(record, kExistence) == kRemoved;
}

// Whatever it drops, it drops under a new removal. Another site may have replaced an earlier one.
void RecordRemoval(const Settings& own, UserRecord& record) {
  if (HoldsOnlyRemovals(record)) return;
  for (size_t i = kExistence + 1; i < record.fields.size(); ++i) {
    ReplaceAll(record.fields[i]);
  }
  Write(own, record.fields[kExistence], RankOf(own, true, UINT8_MAX), Bytes(kRemoved));
}

void RecordAccount(const Settings& own, UserRecord& record, const UserAccount& account,
                   const std::optional<UserAccount>& of_file) {
  const bool exists = AccountIn(record).has_value();
  for (size_t i = 0; i < kFields.size(); ++i) {
    const FieldRule& rule = kFields[i];
    Bytes value = rule.get(account);
    if (exists && InForce(record, i) == value) {
      MarkLosersAsSeen(record.fields[i], *WinnerOf(record, i));
      continue;
    }
    const bool is_chosen = !of_file || rule.get(*of_file) != value;
    Write(own, record.fields[i], RankOf(own, is_chosen, rule.caution(account)), std::move(value));
  }
}

// A change is later once it is seen, and again once it is replaced. Only a site that was put back
// uses a count for two changes.
bool IsLater(const Change& one, const Change& other) {
  const auto order = [](const Change& of) {
    return std::tuple(of.count, !of.value, of.rank, of.value);
  };
  return order(one) > order(other);
}

}  // namespace

UserRecords UsersOf(const Settings& settings) { return settings.users.value_or(UserRecords{}); }

std::optional<UserAccount> AccountIn(const UserRecord& record) {
  const std::optional<Bytes> existence = InForce(record, kExistence);
  if (!existence || existence == kRemoved) return std::nullopt;
  UserAccount account;
  for (size_t i = 0; i < kFields.size(); ++i) {
    if (const std::optional<Bytes> value = InForce(record, i)) kFields[i].set(account, *value);
  }
  return account;
}

void RecordUser(Settings& own, const std::string& name, const std::optional<UserAccount>& account,
                const std::optional<UserAccount>& of_file) {
  RequireUsersMayChange(own);
  UserRecords records = UsersOf(own);
  const bool is_first = !records.contains(name);
  // A user of a file can always be removed.
  if (is_first && account && records.size() >= kMostUserRecords) {
    Fail(Fault::kRefused,
         "{} has recorded {} users, counting removed ones; use an earlier name again", own.name,
         kMostUserRecords);
  }
  UserRecord& record = records[name];
  record.fields.resize(std::max(record.fields.size(), kFields.size()));
  account ? RecordAccount(own, record, *account, is_first ? of_file : std::nullopt)
          : RecordRemoval(own, record);
  own.users = std::move(records);
}

bool StillHolds(const UserRecord& before, const UserRecord& made, const UserRecord& now) {
  if (InForce(made, kExistence) != InForce(now, kExistence)) return false;
  for (size_t i = 0; i < kFields.size(); ++i) {
    const Change* change = WinnerOf(made, i);
    const bool is_own =
        change != nullptr && IsChosen(*change) && change->value != InForce(before, i);
    if (is_own && change->value != InForce(now, i)) return false;
  }
  return true;
}

std::vector<std::string> ContestedFields(const UserRecord& record) {
  const bool exists = AccountIn(record).has_value();
  std::vector<std::string> words;
  for (size_t i = 0; i < std::min(kFields.size(), record.fields.size()); ++i) {
    const Change* winner = WinnerOf(record, i);
    const auto has_lost = [&](const Change& change) {
      if (!change.value || IsSeen(change)) return false;
      if (!exists) return IsChosen(change) && (i != kExistence || change.value != kRemoved);
      return HasLostTo(change, *winner);
    };
    if (std::ranges::none_of(std::views::values(record.fields[i]), has_lost)) continue;
    if (!exists) return {std::string(kFields[kExistence].word)};
    words.emplace_back(kFields[i].word);
  }
  return words;
}

void Merge(UserRecords& known, const UserRecords& heard) {
  for (const auto& [name, record] : heard) {
    std::vector<Field>& fields = known[name].fields;
    fields.resize(std::max(fields.size(), record.fields.size()));
    for (size_t i = 0; i < record.fields.size(); ++i) {
      for (const auto& [site, change] : record.fields[i]) {
        Change& own = fields[i].try_emplace(site, change).first->second;
        if (IsLater(change, own)) own = change;
      }
    }
  }
}

void RequireUsersMayChange(const Settings& own) {
  RequireLevel(own, FormatLevel::kContinuity);
  // It may be going back, which needs its settings to stay as they are.
  if (!own.IsFrozen()) return;
  Fail(Fault::kRefused, "{} changes no users in the state '{}'", own.name, own.role.name());
}

UserAccounts AccountsInForce(UserAccounts of_file, const UserRecords& records) {
  for (const auto& [name, record] : records) {
    of_file.erase(name);
    if (std::optional<UserAccount> account = AccountIn(record)) of_file[name] = std::move(*account);
  }
  return of_file;
}

void ObeyedUsers::Follow(const Settings& seen) {
  if (seen.id != cluster || seen.generation > generation) *this = {seen.id, seen.generation};
  if (seen.users && seen.generation == generation) Merge(records, *seen.users);
}

}  // namespace harbor
