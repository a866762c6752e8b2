# Own coroutines, exceptions and MessagePack

The starting design named Asio's coroutines, status values and Protobuf. These choices were reasoned, not measured.

**Coroutines.** The simulator must crash a node at any wait, and a log must close at any wait. With Asio's awaitables
that means cancellation slots in every call, and Asio's headers in every file. Our `Task` is cancelled by being
destroyed, so closing a log is running its destructor, and protocol code includes no Asio. The price is about 400 lines,
and one bug: the first `Mutex` let a newcomer pass a waiter. Work on other threads must own all that it touches.

**Exceptions.** Nearly every error ends a takeover, a conversation or a tenure, many frames up. Callers that expect
failure use `Try`. Unknown outcomes are still their own case.

**MessagePack.** A struct lists its fields once, and is both the stored and the in-memory form, so typed ids survive
and there is no conversion layer. Debian's package needs Boost 1.74, so that is the Boost we use.

**Two files for two-cluster verbs.** `switchover` must promote the other cluster. Letting the primary's certificate do
that would be convenient, but a peer's certificate may only ship. So these verbs take both clusters' files.
