# wilds-5: a mirror deleted what was to be kept for ever

**Found by** the tester of cases from public reports (a model).

**How it showed.** MirrorMaker copied a topic with `retention.ms=-1`, and the copy got Kafka's seven days.

**Cause.** `-1` was stored like no value, and shown as a default. Mirrors leave defaults out.

**Fix.** A default that a client gives is remembered as the topic's own. Where nobody gave `retention.ms`, it is shown as the cluster's dynamic default, which MirrorMaker copies. That covers imports, and the streams that 0.4.0 made.

**Test.** `ChosenSettingsTest`.

Showing it as every topic's own would have made tools that manage topics see a setting to remove, for ever.
