/**
 * What follows from the nodes' zones and roles: who relays, who leads, and what a zone's loss
 * stops.
 */
package io.shredlog.cluster.topology;
