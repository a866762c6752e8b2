// Usage: REDIS_PASSWORD=... go_redis HOST:PORT
// For each line "{TAG}KEY VALUE" of input, stores the value in a string and a hash, waits for DR,
// and prints what it then reads back.
package main

import (
	"bufio"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"gopkg.in/redis.v5"
)

func store(cluster *redis.ClusterClient, key, value string) (string, error) {
	// Only the library repeats these, as it follows redirects and leaves a dead node.
	if err := cluster.Set(key, value, time.Hour).Err(); err != nil {
		return "", err
	}
	if err := cluster.HSet(key+":hash", "field", value).Err(); err != nil {
		return "", err
	}
	held := redis.NewIntCmd("harbor.wait", key, "dr", 0)
	if err := cluster.Process(held); err != nil {
		return "", err
	}
	text, err := cluster.Get(key).Result()
	if err != nil {
		return "", err
	}
	field, err := cluster.HGet(key+":hash", "field").Result()
	return fmt.Sprint(text, " ", field, " ", held.Val()), err
}

func main() {
	// Each try at a dead node counts as a redirect, and there is no pause between them.
	cluster := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs:        os.Args[1:],
		Password:     os.Getenv("REDIS_PASSWORD"),
		MaxRedirects: 1_000_000,
		ReadTimeout:  time.Minute,
	})
	// This fails unless it could read the slot map. Without one it would still work, by redirects.
	if err := cluster.ForEachMaster(func(node *redis.Client) error { return node.Ping().Err() }); err != nil {
		log.Fatal(err)
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		key, value, _ := strings.Cut(lines.Text(), " ")
		stored, err := store(cluster, key, value)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(stored)
	}
}
