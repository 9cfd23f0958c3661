/** Turns a replica's stored batches into the pages that readers get. */
package io.shredlog.partitions.pages;
