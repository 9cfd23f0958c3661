/** Finds another node with room to seal or audit a range for a replica. */
package io.shredlog.migration.lending;
