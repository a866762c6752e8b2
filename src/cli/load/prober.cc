#include "cli/load/prober.h"

#include <list>

#include "cli/load/relay_probe.h"

namespace harbor::load {
namespace {

using Counts = PositionSamples::Counts;

// An owner is late once it has not answered for this much longer than a probe may wait.
constexpr Duration kOwnerMargin = 2ms;

// A connection with at most one probe under way, which is about the writes acknowledged before it.
//
// A server keeps a probe waiting while its log opens, and replies come in order. So a probe shares
// a connection only once that server has answered it, or the server's other logs would seem to lag.
class Probe {
 public:
  using OnAnswer = std::function<void(const Reply&, Counts)>;

  Probe(Workplace& place, uint32_t slot, Lines::Channel channel, OnAnswer on_answer)
      : place_(place),
        on_answer_(std::move(on_answer)),
        channel_(channel),
        link_(place, slot, channel,
              {.on_replies = [this](std::span<Reply> replies) { OnReplies(replies); },
               .on_lost = [this] { OnLost(); }}) {}

  void Tend() {
    link_.Tend(replies_due_ > 0);
    if (channel_ && is_served_ && replies_due_ == 0) link_.Share(*channel_);
  }
  bool free() { return replies_due_ == 0 && link_.connection(); }

  void Send(const std::vector<Command>& commands, const std::vector<Coverage*>& lanes) {
    acknowledged_.clear();
    for (const Coverage* lane : lanes) {
      acknowledged_.push_back(lane->acknowledged());
    }
    for (const Command& command : commands) {
      AppendCommand(link_.connection()->output(), command);
    }
    replies_due_ = commands.size();
    link_.Send(commands.size());
  }

 private:
  void OnReplies(std::span<Reply> replies) {
    for (const Reply& reply : replies) {
      if (reply.IsError()) return OnError(reply);
      if (--replies_due_ == 0) {
        answered_ = is_served_ = true;
        return on_answer_(reply, std::move(acknowledged_));
      }
    }
  }

  void OnLost() {
    replies_due_ = 0;
    is_served_ = false;
    link_.StopSharing();
  }

  void OnError(const Reply& reply) {
    if (!answered_ && reply.text.starts_with("ERR")) {
      place_.fatal =
          Error(Fault::kRefused,
                fmt::format("cannot measure lag (see --peer and --lag): the server says {}",
                            reply.Describe()));
    }
    link_.Redirect(reply);
  }

  Workplace& place_;
  const OnAnswer on_answer_;
  const Lines::Channel channel_;
  OwnerLink link_;
  size_t replies_due_ = 0;
  bool answered_ = false;
  bool is_served_ = false;  // The present server has answered.
  Counts acknowledged_;
};

class WatermarkProber : public Prober {
 public:
  WatermarkProber(Workplace& place, const ProbeOptions& options, uint32_t slot,
                  std::vector<Coverage*> lanes, Exposure* exposure)
      : place_(place),
        options_(options),
        key_(KeyInSlot("bench:probe:", slot)),
        lanes_(std::move(lanes)),
        exposure_(exposure),
        probe_(place, slot, options.channel, std::bind_front(&WatermarkProber::OnAnswer, this)),
        relay_(place, key_, options.peer, options.interval, lanes_) {}

  // Asking again on the tick, not on the answer, bounds the rate of probes.
  void Tick() override {
    relay_.Tick(/*owner_is_late=*/Now() > told_at_ + options_.interval + kOwnerMargin);
    probe_.Tend();
    if (!probe_.free()) return;
    probe_.Send({{"HARBOR.WATERMARK", key_, options_.peer, std::to_string(watermark_),
                  std::to_string(options_.interval / 1ms)}},
                lanes_);
  }

 private:
  void OnAnswer(const Reply& reply, Counts acknowledged) {
    if (exposure_ != nullptr) exposure_->NoteSample(acknowledged, reply.At(1).AsInteger());
    samples_.Add(std::move(acknowledged), reply.At(1).AsInteger());
    if (reply.At(2).Is(Reply::Kind::kNil)) return;
    told_at_ = Now();
    watermark_ = std::max<Position>(watermark_, reply.At(2).AsInteger());
    const Duration now = std::max(place_.Elapsed(), 0us);
    for (size_t lane = 0; lane < lanes_.size(); ++lane) {
      lanes_[lane]->Cover(samples_.Covered(lane, watermark_), now);
      lanes_[lane]->CoverThrough(watermark_, now);
    }
    samples_.Forget(watermark_);
    // This stands in for the commits of a node that died before it had told of them.
    if (exposure_ != nullptr) exposure_->NoteCommit(1, watermark_, now);
  }

  Workplace& place_;
  const ProbeOptions options_;
  const Bytes key_;
  const std::vector<Coverage*> lanes_;
  Exposure* const exposure_;
  Probe probe_;
  RelayProbe relay_;
  Instant told_at_{};  // By the owner, of any watermark.
  PositionSamples samples_;
  Position watermark_ = 0;
};

class WaitProber : public Prober {
 public:
  WaitProber(Workplace& place, const ProbeOptions& options, uint32_t slot,
             std::vector<Coverage*> lanes)
      : place_(place), interval_(options.interval), lanes_(std::move(lanes)) {
    const Bytes key = KeyInSlot("bench:probe:", slot);
    // WAIT and WAITAOF cover only what came before the connection's own last write.
    const Command write = {"SET", key, "1"};
    if (options.kind == LagProbe::kWait) {
      commands_ = {write, {"WAIT", "1", "0"}};
    } else if (options.kind == LagProbe::kWaitAof) {
      commands_ = {write, {"WAITAOF", "0", "1", "0"}};
    } else {
      // After a promotion, a wait for a missing key must follow a read of it.
      commands_ = {{"EXISTS", key}, {"HARBOR.WAIT", key, options.peer, "0"}};
    }
    for (int i = 0; i <= kOverlap / interval_; ++i) {
      probes_.emplace_back(place, slot, std::nullopt, std::bind_front(&WaitProber::OnAnswer, this));
    }
  }

  void Tick() override {
    const Instant now = Now();
    for (Probe& probe : probes_) {
      probe.Tend();
      if (now < next_probe_ || !probe.free()) continue;
      next_probe_ = std::max(next_probe_ + interval_, now + interval_ / 2);
      probe.Send(commands_, lanes_);
    }
  }

 private:
  // At a longer lag all connections are busy, and probes bunch up.
  static constexpr Duration kOverlap = 1s;

  void OnAnswer(const Reply& reply, const Counts& acknowledged) {
    const Reply& peers = reply.Is(Reply::Kind::kArray) ? reply.At(1) : reply;
    if (peers.AsInteger() == 0) return;
    const Duration now = std::max(place_.Elapsed(), 0us);
    for (size_t lane = 0; lane < lanes_.size(); ++lane) {
      lanes_[lane]->Cover(acknowledged[lane], now);
    }
  }

  Workplace& place_;
  const Duration interval_;
  const std::vector<Coverage*> lanes_;
  std::vector<Command> commands_;
  std::list<Probe> probes_;
  Instant next_probe_;
};

}  // namespace

std::unique_ptr<Prober> MakeProber(Workplace& place, const ProbeOptions& options, uint32_t slot,
                                   std::vector<Coverage*> lanes, Exposure* exposure) {
  if (options.kind == LagProbe::kWatermark) {
    return std::make_unique<WatermarkProber>(place, options, slot, std::move(lanes), exposure);
  }
  return std::make_unique<WaitProber>(place, options, slot, std::move(lanes));
}

}  // namespace harbor::load
