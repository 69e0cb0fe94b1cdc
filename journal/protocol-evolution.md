# A protocol that can change

## Problem

`gust.2` decoded postcard exactly, so a new variant or field was malformed, and malformed meant a ban of ten
minutes. Two added variants had cost a flag day, and later features were overloaded onto old messages.

## Messages

| Option | Verdict |
|---|---|
| Protobuf | Tags on every field, a second set of types beside the Rust enums, and no canonical encoding for signed bytes |
| Pad every frame with zeros, so that missing fields decode as defaults | No annotation needed, but a truncated hash would decode as zeros |
| **Postcard with explicit type numbers; `decode_appended` for a new field** | Chosen. A frame has the same length as before |

An unknown enum value or record version inside a known message also makes the frame unknown. Skipping it is
safe, since a malicious peer could as well have sent nothing.

Generators for the property test were not written by hand. A deserializer with random input generates any
message, and reports which variants it has not reached.

## Records

The design asked for records as opaque bytes with a signature. That gives each record two forms, and an old
relay could not tell who must have signed a new kind, how to order its versions or whether its channel is
admitted. Two narrower mechanisms answer those questions in advance:

- **Added fields** live in the envelope, so no content struct changed and version 1 keeps its hashes. An old
  node decodes and forwards them. This matters most for advertisements, which are inside `Welcome`.
- **Attributes** have a fixed signer, order and admission rule, and an opaque value. All versions accept the
  same set, so digests converge without a digest for each kind. A channel can hold 16 KiB of values and change one a
  second. The order starts with the key's serial: with a free counter, a thief would set it to the maximum.

A conflict proof with an unknown field is the one record on which versions disagree. An old relay refuses it
without penalty and is offered it again each second, so a new kind of conflict should be an attribute.

## Capabilities and placement

Capabilities are a field of the advertisement and not of `Hello`: a sender then knows them before it dials.
Clients state none. A client that wants something new sends a new message.

Each change of tier sizes is its own register, keyed by its activation time. One register would lose the sizes in force
while the next change is pending. The number of homes and the ranking are not in it, since clients compute them too.

## What the tests found

A relay that puts an unknown frame before every message broke `gust key revoke`: the submitter dropped a relay whose
first message was not `Welcome`. Every client role had its own version of that check, so the drivers now discard
unknown messages before any role sees them. The later version in that test is the real relay with a different
encoder, not a second build, which would double the time of CI.
