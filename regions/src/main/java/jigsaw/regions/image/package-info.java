/**
 * Keeps an image of a running node's data on another machine: the files as a kill at one recent
 * instant would have left them. {@code TrackedHost} notes which bytes change, {@code ImageSender}
 * ships them, and {@code DataImage} goes from one instant to the next atomically.
 */
package jigsaw.regions.image;
