# Shipping's states

## The problem

Shipping is to be redesigned, so that a batch leaves before its replies and other nodes answer for a watermark. A model's review of 0.4.1 found that code in no shape for it.

- `Shipper::Converse` had eleven exits, and mixed calls to the peer with the rules for what to do next. The shipper and its sender kept eight flags.
- Seven calls set or cleared a watermark, whose state was five fields of `OpenLog`.
- The delay of a hedge had one formula and one constant, written twice: for a primary's commits, and for shipping.
- The shipper, the sender, the batches in flight and the bundler had no assertion. Harbor had 1.8 in 1,000 lines, LevelDB 12, and TigerBeetle 89.

## What was done

| Part | Job | I/O |
| --- | --- | --- |
| `DecideShipping` | From a sink's answer to the next state. A table of 23 cases tests it. | None |
| `PeerProgress` | The state (probing, seeding, streaming or blocked), and the move of the watermark that each answer, receipt and ending calls for | None |
| `Watermarks` | One record for each peer, with four moves: set, raise, clear and withdraw. Only `OpenLog::MoveWatermark` applies one. | None |
| `HedgeTimer`, `HedgeBudget` (since [replaced](one-window.md)) | When to hedge and to give up, and how many hedges may go | None |
| `Shipper` | The calls, and the pauses between them | All |

In the redesign a receipt may come by way of a lander. It then enters at `PeerProgress::OnReceipt`, which asserts that a conversation is streaming. What another node says of a watermark must permit no trim, so it must not become a `WatermarkMove`.

## Options that lost

- **One object for the state and the watermark.** A watermark outlives its shipper, which is replaced at each change of the peer's settings. The trimmer reads it too, from a lower layer.
- **One loop for both kinds of hedge.** A commit's unit is a message with the batches of many logs, each of which has its own streams left to try. Shipping's unit is one batch, with a third step that marks the lander as late, and a budget. One loop needed a callback for each step, so only the timing is shared. The choice of a lander is still made in each.
- **`seeding` in `status` as the state's name.** A copy is not whole until its log has reached the seed's end, and it gets there by streaming. So that stays a flag beside the state.

## How we know that nothing changed

The simulator prints a hash of every event of a seed. Seeds 1 to 100 gave the same hashes before and after.

## Wrong guesses

- A withdrawn watermark seemed not to need the stored one, since that is the fallback anyway. But a commit of the stored one may be in flight, so the value is taken at the withdrawal, as before.
- The bundler was first to assert a batch's size on the strength of a timer: a large batch forbids landing for 500 ms, and the next line reads the clock. The size now decides by itself.
