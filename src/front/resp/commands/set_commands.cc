#include <random>
#include <ranges>
#include <unordered_set>

#include "front/resp/commands/collection_calls.h"
#include "log/collections/member_set.h"

namespace harbor::resp {
namespace {

using Sets = std::vector<MemberSet>;
// Visits each member of the result once, until told to stop.
using Combination = void (*)(const Call&, const Sets&, const MemberSet::MemberVisitor&);

void SAdd(const Call& call) {
  auto set = Open<MemberSet>(call);
  const auto adds = [&](BytesView member) { return set.Add(NewMember(member)); };
  call.reply.Integer(std::ranges::count_if(call.args.subspan(2), adds));
  set.Save();
}

void SRem(const Call& call) {
  auto set = Open<MemberSet>(call);
  const auto removes = [&](BytesView member) { return set.Remove(member); };
  call.reply.Integer(std::ranges::count_if(call.args.subspan(2), removes));
  set.Save();
}

void SMove(const Call& call) {
  auto source = Open<MemberSet>(call);
  if (!source.exists()) return call.reply.Integer(0);
  auto target = Open<MemberSet>(call, call.args[2]);
  const BytesView member = call.args[3];
  const bool is_one_set = source.key() == target.key();
  const bool moved = is_one_set ? source.Has(member) : source.Remove(member);
  if (moved && (is_one_set || !target.Add(member))) {
    call.data.AddNote({EffectKind::kNoteWrite, call.args[2]});
  }
  if (is_one_set) return call.reply.Integer(moved);
  source.Save();
  target.Save();
  call.reply.Integer(moved);
}

void SCard(const Call& call) { call.reply.Integer(Open<MemberSet>(call).size()); }
void SIsMember(const Call& call) { call.reply.Integer(Open<MemberSet>(call).Has(call.args[2])); }

void SMIsMember(const Call& call) {
  const auto set = Open<MemberSet>(call);
  call.reply.Array(call.args.size() - 2);
  for (const BytesView member : call.args.subspan(2)) {
    call.reply.Integer(set.Has(member));
  }
}

void SMembers(const Call& call) {
  const auto set = Open<MemberSet>(call);
  call.reply.Set(set.size());
  set.Visit([&](BytesView member) {
    call.reply.Bulk(member);
    return true;
  });
}

void SPop(const Call& call) {
  if (call.args.size() > 3) RejectSyntax();
  const bool counted = call.args.size() == 3;
  const uint64_t most = counted ? CountArg(call.args[2]) : 1;
  auto set = Open<MemberSet>(call);
  const auto places = DrawBelow(set.size(), std::min(most, set.size()), /*may_repeat=*/false);
  if (counted) call.reply.Set(places.size());
  if (!counted && places.empty()) call.reply.Nil();
  for (const uint64_t place : std::views::reverse(places)) {
    call.reply.Bulk(set.RemoveAt(place));
  }
  set.Save();
}

void SRandMember(const Call& call) {
  if (call.args.size() > 3) RejectSyntax();
  const bool counted = call.args.size() == 3;
  const int64_t asked = counted ? SignedCountArg(call.args[2]) : 1;
  const auto set = Open<MemberSet>(call);
  const Drawing drawing(asked, set.size());
  Gathering(call).Add(0, drawing.count);
  std::vector<uint64_t> places = DrawBelow(set.size(), drawing.count, drawing.may_repeat);
  std::ranges::shuffle(places, ThreadGenerator());
  if (counted) call.reply.Array(places.size());
  if (!counted && places.empty()) call.reply.Nil();
  for (const uint64_t place : places) {
    call.reply.Bulk(set.At(place));
  }
}

Sets OpenAll(const Call& call, Args keys) {
  Gathering(call).Add(sizeof(MemberSet), keys.size());
  Sets sets;
  for (const BytesView key : keys) {
    sets.push_back(Open<MemberSet>(call, key));
  }
  return sets;
}

void Intersection(const Call& /*call*/, const Sets& sets, const MemberSet::MemberVisitor& visit) {
  const MemberSet& smallest = *std::ranges::min_element(sets, {}, &MemberSet::size);
  smallest.Visit([&](BytesView member) {
    const auto has = [&](const MemberSet& set) { return &set == &smallest || set.Has(member); };
    return !std::ranges::all_of(sets, has) || visit(member);
  });
}

void Difference(const Call& /*call*/, const Sets& sets, const MemberSet::MemberVisitor& visit) {
  Sets others;
  std::ranges::copy_if(sets | std::views::drop(1), std::back_inserter(others), &MemberSet::exists);
  sets[0].Visit([&](BytesView member) {
    const auto has = [&](const MemberSet& set) { return set.Has(member); };
    return std::ranges::any_of(others, has) || visit(member);
  });
}

void Union(const Call& call, const Sets& sets, const MemberSet::MemberVisitor& visit) {
  Gathering gathering(call);
  std::unordered_set<Bytes> seen;
  for (const MemberSet& set : sets) {
    set.Visit([&](BytesView member) {
      if (!seen.emplace(member).second) return true;
      gathering.Add(member.size());
      return visit(member);
    });
  }
}

template <Combination kCombine>
void ReplyCombined(const Call& call) {
  const Sets sets = OpenAll(call, call.args.subspan(1));
  const Reply::Mark start = call.reply.mark();
  size_t count = 0;
  kCombine(call, sets, [&](BytesView member) {
    call.reply.Bulk(member);
    return ++count > 0;
  });
  call.reply.Enclose(start, &Reply::Set, count);
}

template <Combination kCombine>
void StoreCombined(const Call& call) {
  MovedRows members;
  kCombine(call, OpenAll(call, call.args.subspan(2)), [&](BytesView member) {
    members.Add(member, {});
    return true;
  });
  call.data.Delete(call.args[1]);
  MemberSet result(call.data, call.args[1], {});
  for (const auto& [member, value] : members.rows()) {
    result.AddNew(member);
  }
  result.Save();
  call.reply.Integer(result.size());
}

void SInterCard(const Call& call) {
  const uint64_t keys = IntegerAtLeast(1, call.args[1], "numkeys should be greater than 0");
  if (keys > call.args.size() - 2)
    Reject("ERR Number of keys can't be greater than number of args");
  int64_t limit = 0;
  for (Args rest = call.args.subspan(2 + keys); !rest.empty(); rest = rest.subspan(2)) {
    if (rest.size() < 2 || !Is(rest[0], "limit")) RejectSyntax();
    limit = IntegerAtLeast(0, rest[1], "LIMIT can't be negative");
  }
  int64_t count = 0;
  Intersection(call, OpenAll(call, call.args.subspan(2, keys)),
               [&](BytesView) { return ++count != limit; });
  call.reply.Integer(count);
}

// The last member takes the place of one that is removed.
void ForeseeRemoval(Args args, std::vector<ReadHint>& hints) {
  for (const BytesView member : args.subspan(2)) {
    hints.push_back({.key = args[1], .field = member, .member = MemberKind::kSetMember, .end = -1});
  }
}

}  // namespace

Commands SetCommands() {
  using enum Access;
  constexpr std::string_view kMembers = "key member [member ...]";
  constexpr std::string_view kKeys = "key [key ...]";
  constexpr std::string_view kStore = "destination key [key ...]";
  constexpr auto kNamed = ForeseeMembers<MemberKind::kSetMember>;
  return {
      {"scard", "key", 2, kReadOnly, kOneKey, SCard},
      Foreseeing(kNamed, {"sismember", "key member", 3, kReadOnly, kOneKey, SIsMember}),
      Foreseeing(kNamed, {"smismember", kMembers, -3, kReadOnly, kOneKey, SMIsMember}),
      {"smembers", "key", 2, kReadOnly, kOneKey, SMembers},
      {"srandmember", "key [count]", -2, kReadOnly, kOneKey, SRandMember},
      {"sinter", kKeys, -2, kReadOnly, kAllKeys, ReplyCombined<Intersection>},
      {"sunion", kKeys, -2, kReadOnly, kAllKeys, ReplyCombined<Union>},
      {"sdiff", kKeys, -2, kReadOnly, kAllKeys, ReplyCombined<Difference>},
      {"sintercard", "numkeys key [key ...] [LIMIT limit]", -3, kReadOnly,
       KeysFoundBy(KeysAfterCount<1>), SInterCard},
      Foreseeing(kNamed, {"sadd", kMembers, -3, kReadWrite, kOneKey, SAdd}),
      Foreseeing(ForeseeRemoval, {"srem", kMembers, -3, kReadWrite, kOneKey, SRem}),
      {"spop", "key [count]", -2, kReadWrite, kOneKey, SPop},
      {"smove", "source destination member", 4, kReadWrite, kTwoKeys, SMove},
      Scanning({"sinterstore", kStore, -3, kReadWrite, kAllKeys, StoreCombined<Intersection>}),
      Scanning({"sunionstore", kStore, -3, kReadWrite, kAllKeys, StoreCombined<Union>}),
      Scanning({"sdiffstore", kStore, -3, kReadWrite, kAllKeys, StoreCombined<Difference>}),
  };
}

}  // namespace harbor::resp
