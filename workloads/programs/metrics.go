// A store of time series in Go: 70% of requests append a sample, and 30% read a series as JSON.
package main

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand"
	"os"
	"strings"
)

const count, settle = 50000, 400000

type sample struct {
	Time  int
	Value float64
}

type series struct {
	Labels map[string]string
	Chunks [][]sample
}

func skewed(count, shift int) int {
	return (count + shift - int(math.Pow(float64(count), rand.Float64()))) * 7919 % count
}

// A series keeps its last three chunks of 16 samples.
func (s *series) add(time int) {
	if len(s.Chunks) == 0 || len(s.Chunks[0]) == 16 {
		s.Chunks = append([][]sample{make([]sample, 0, 16)}, s.Chunks...)
		if len(s.Chunks) > 3 {
			s.Chunks[3] = nil
			s.Chunks = s.Chunks[:3]
		}
	}
	s.Chunks[0] = append(s.Chunks[0], sample{time, math.Round(rand.ExpFloat64()*1e4) / 100})
}

func main() {
	dictionary, err := os.ReadFile("/usr/share/dict/words")
	if err != nil {
		panic(err)
	}
	words := strings.Fields(string(dictionary))
	store := map[string]*series{}
	for id := 0; id < count; id++ {
		s := &series{Labels: map[string]string{}}
		for _, label := range []string{"job", "zone", "path"} {
			s.Labels[label] = fmt.Sprint(words[skewed(len(words), 0)], "-", id%97)
		}
		for time := 0; time < 33+id%16; time++ {
			s.add(time)
		}
		store[fmt.Sprint("series-", id)] = s
	}
	for request := 0; ; request++ {
		if request == settle {
			os.WriteFile("settled", nil, 0o644)
		}
		s := store[fmt.Sprint("series-", skewed(count, request/500))]
		if rand.Intn(100) < 70 {
			s.add(request)
		} else {
			json.Marshal(s)
		}
	}
}
