/** The time that nodes agree on, and whether a node's own clock can be trusted. */
package io.shredlog.cluster.time;
