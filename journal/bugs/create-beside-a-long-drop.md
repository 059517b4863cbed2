# A create failed beside a long drop of its name

**How it showed.** At a round trip of 20 ms, `create` was `unavailable` while another client dropped 30,000 entries under that name.

**Cause.** The name stays until the list has ended. The create helped, but had only one deadline for a job of any size.

**Fix.** It gets a new deadline for each 256 entries that its help has passed, whoever cancelled them. In an outage, or beside a short list, it ends as it did.

**Not built.** To free the name first, as for a list that has lost a part. That must wait until no sighting lasts, which is 16 eras and their lag: by estimate more than a deadline on such a link.

**Cost.** Such a create lasts as long as the drop, which P28 now says.

**Test.** `FromAfar.CreateSucceedsBesideALongDropOfItsName`.
