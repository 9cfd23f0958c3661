/** Reads every stream once for a list of people, and can go on from where it stopped. */
package io.shredlog.cli.search;
