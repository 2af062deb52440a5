# One recipe for a copy that follows the feed

**A ghost.** The docs had one recipe for polling and one for going offline. A tablet that used both applied the net difference from its pin to a copy that had gone past the pin,
and kept a feature that had come and gone. Each answer was right.

- *Pin at every poll* makes each poll a write to the catalogue.
- *A net feed of all that was touched* needs the versions in between, which a pin does not keep.
- **Chosen:** the copy remembers how each changed feature was at the pin, and puts those back first. It costs the server nothing.

Readers may not pin, which I found only when writing the client. So `since=now` starts a feed without one, and such a copy downloads again after a long gap.

**Another cluster's time.** `resume` is a timestamp with the cluster's signature, accepted wherever a timestamp is. The first download must use it too, or the chain would begin with a bare timestamp.
I had meant to accept a foreign token whose time the backup has. But a restored cluster cannot check the old signature, and would so accept the tokens of any unrelated cluster.
All foreign tokens get 410, and a restore costs each mirror one download.

**`removed`.** Outside a pin's box, a feature's home may have forgotten whether it was deleted. Pinning every home would undo the point of the box. The feed already knew that it did not know, and now says so.
