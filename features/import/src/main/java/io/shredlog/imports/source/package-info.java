/** Reads another Kafka cluster: its topics, settings, groups and events. */
package io.shredlog.imports.source;
